// Writes the pages to dist/, from where the Go package embeds them.

import { mkdir, rm, writeFile } from "node:fs/promises";
import { boardPage, chairPages, meetingPage, officersPage, pageFiles, votingPage } from "./bundle.ts";

const dist = (path: string) => new URL(`../dist/${path}`, import.meta.url);

await rm(dist("file"), { recursive: true, force: true });
await mkdir(dist("file"));
for (const [path, text] of pageFiles) await writeFile(dist(path), text);
await writeFile(dist("vote.html"), await votingPage());
await writeFile(dist("meeting.html"), await meetingPage());
await writeFile(dist("board.html"), await boardPage());
await writeFile(dist("officer.html"), await officersPage("officer", "The officer's page"));
await writeFile(dist("desk.html"), await officersPage("desk", "The officers' desk"));
const [chair, screen] = await chairPages();
await writeFile(dist("chair.html"), chair);
await writeFile(dist("screen.html"), screen);
