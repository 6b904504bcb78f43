// Writes the pages to dist/, from where the Go package embeds them.

import { writeFile } from "node:fs/promises";
import { boardPage, votingPage } from "./bundle.ts";

await writeFile(new URL("../dist/vote.html", import.meta.url), await votingPage());
await writeFile(new URL("../dist/board.html", import.meta.url), await boardPage());
