/** The public board page: how an election stands, its result, and the ways to check both. */
import { render } from "preact";
import { Site } from "../ui/site.tsx";
import { Overview } from "./overview.tsx";

render(<Site>{(board) => <Overview board={board} />}</Site>, document.body.appendChild(document.createElement("div")));
