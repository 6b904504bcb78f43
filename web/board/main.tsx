/** The public board page: how an election stands, its result, and the ways to check both. */
import { render } from "preact";
import { acrossReload } from "../client/memory.ts";
import { ar, de, en, es, fr, pt } from "../locale/board/texts.ts";
import { Site } from "../ui/site.tsx";
import { TEXTS } from "../ui/text.tsx";
import { Overview } from "./overview.tsx";

Object.assign(TEXTS, { en, es, fr, de, pt, ar });

// A member who came here from the voting page is not reloading it.
acrossReload.write([]);

render(
  <Site>{(board, _, live) => <Overview board={board} live={live} />}</Site>,
  document.body.appendChild(document.createElement("div")),
);
