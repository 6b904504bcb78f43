// Writes the pages to dist/, from where the Go package embeds them.

import { mkdir, rm, writeFile } from "node:fs/promises";
import { boardPage, officersPage, pageFiles, votingPage } from "./bundle.ts";

const dist = (path: string) => new URL(`../dist/${path}`, import.meta.url);

await rm(dist("file"), { recursive: true, force: true });
await mkdir(dist("file"));
for (const [path, text] of pageFiles) await writeFile(dist(path), text);
await writeFile(dist("vote.html"), await votingPage());
await writeFile(dist("board.html"), await boardPage());
await writeFile(dist("officer.html"), await officersPage("officer", "The officer's page"));
await writeFile(dist("desk.html"), await officersPage("desk", "The officers' desk"));
