/** The public board page: how an election stands, its result, and the ways to check both. */
import { render } from "preact";
import { acrossReload } from "../client/memory.ts";
import { Site } from "../ui/site.tsx";
import { Overview } from "./overview.tsx";

// A member who came here from the voting page is not reloading it.
acrossReload.write([]);

render(
  <Site>{(board, _, poll) => <Overview board={board} poll={poll} />}</Site>,
  document.body.appendChild(document.createElement("div")),
);
