// Turns a page's sources into one HTML file. The bytes depend on the sources and the lock file alone.

import { createHash } from "node:crypto";
import { fileURLToPath } from "node:url";
import { build, type BuildOptions } from "esbuild";

const root = fileURLToPath(new URL("..", import.meta.url));

async function compile(entry: string, options: BuildOptions = {}): Promise<string> {
  const { outputFiles } = await build({
    absWorkingDir: root,
    entryPoints: [entry],
    bundle: true,
    minify: true,
    charset: "utf8",
    format: "iife",
    target: ["chrome100", "firefox100", "safari15.4"],
    ...options,
    write: false,
  });
  return outputFiles.map((file) => file.text).join("");
}

const allow = (inline: string) => `'sha256-${createHash("sha256").update(inline).digest("base64")}'`;

function page(title: string, script: string, style: string, extraPolicy: string[]): string {
  if (/<\/script|<!--/i.test(script) || /<\/style/i.test(style)) {
    throw new Error("the code holds text that would end its element");
  }
  // A page serves any election, so it cannot list the nodes that it may call.
  const policy = [
    "default-src 'none'",
    `script-src ${allow(script)}`,
    `style-src ${allow(style)}`,
    "connect-src https: http:",
    "img-src data: blob:",
    "base-uri 'none'",
    "form-action 'none'",
    ...extraPolicy,
  ];
  return `<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="${policy.join("; ")}">
<meta name="referrer" content="no-referrer">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<link rel="icon" href="data:,">
<title>${title}</title>
<style>${style}</style>
</head>
<body>
<noscript>This page needs JavaScript, because it does all its cryptography on your own device.</noscript>
<script>${script}</script>
</body>
</html>
`;
}

/** Builds the voting page. */
export async function votingPage(): Promise<string> {
  return page("Vote", await compile("vote/main.tsx"), await compile("vote/style.css"), [
    "require-trusted-types-for 'script'",
    "trusted-types 'none'",
  ]);
}

/** Builds the public board page. */
export async function boardPage(): Promise<string> {
  const define = { WORKER_SOURCE: JSON.stringify(await compile("board/worker.ts")) };
  return page("Public board", await compile("board/main.tsx", { define }), await compile("board/style.css"), [
    "worker-src blob:",
  ]);
}
