import { render } from "preact";

render(<main>This page is not ready yet.</main>, document.body);
