// Turns a page's sources into one HTML file, and each further language into one more.
// The bytes depend on the sources and the lock file alone.

import { createHash } from "node:crypto";
import { fileURLToPath } from "node:url";
import { build, type BuildOptions } from "esbuild";
import { minify } from "terser";
import { ar } from "../locale/ar.ts";
import { de } from "../locale/de.ts";
import { es } from "../locale/es.ts";
import { fr } from "../locale/fr.ts";
import * as meeting from "../locale/meeting/texts.ts";
import { pt } from "../locale/pt.ts";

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

/** Names of a few common letters compress better than names of all letters, though more of them are long. */
const LETTERS = "etnrisoacludhpfmgbywvk";
const SYMBOLS = `${LETTERS}0123456789`;

function nthName(n: number, alphabet = LETTERS): string {
  const rest = Math.floor(n / alphabet.length);
  return alphabet.charAt(n % alphabet.length) + (rest > 0 ? nthName(rest - 1, SYMBOLS) : "");
}

/** Terser only renames variables here. Its names compress 3% better than esbuild's. */
async function renamed(script: string): Promise<string> {
  const { code = "" } = await minify(script, {
    compress: false,
    ecma: 2020,
    mangle: { nth_identifier: { get: (n) => nthName(n) } },
  });
  return code;
}

const allow = (inline: string) => `'sha256-${createHash("sha256").update(inline).digest("base64")}'`;

const hexHash = (text: string) => createHash("sha256").update(text).digest("hex");

/** Returns each language's tag and file. English is in the page itself. */
const languageFiles = (languages: object) =>
  Object.entries(languages).flatMap(([tag, texts]) => (tag === "en" ? [] : [[tag, JSON.stringify(texts)] as const]));

const VOTING_LANGUAGES = languageFiles({ es, fr, de, pt, ar });
const MEETING_LANGUAGES = languageFiles(meeting);

/** The files that the members' pages name by hash, by their paths. */
export const pageFiles = new Map(
  [...VOTING_LANGUAGES, ...MEETING_LANGUAGES].map(([, text]) => [`file/${hexHash(text)}`, text]),
);

async function page(title: string, script: string, style: string, extraPolicy: string[], head = ""): Promise<string> {
  // The frame has the page's policy too.
  const frame = await renamed(await compile("client/frame.ts"));
  const frameSource = `<script>${frame}</script>`.replaceAll("&", "&amp;").replaceAll("'", "&#39;");
  if (/<\/script|<!--/i.test(script + frame) || /<\/style/i.test(style)) {
    throw new Error("the code holds text that would end its element");
  }
  // A page serves any election, so it cannot list the nodes that it may call.
  const policy = [
    "default-src 'none'",
    `script-src ${allow(script)} ${allow(frame)}`,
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
${head}<title>${title}</title>
<style>${style}</style>
</head>
<body>
<noscript>This page needs JavaScript. Allow it, or use another browser.</noscript>
<script>${script}</script>
<iframe hidden sandbox="allow-scripts" srcdoc='${frameSource}'></iframe>
</body>
</html>
`;
}

/** A class's fields are assigned without first being declared, which is smaller. */
const SMALL: BuildOptions = {
  inject: ["build/elements.ts"],
  define: { VOTING_PAGE: "true" },
  tsconfigRaw: {
    compilerOptions: {
      strict: true,
      jsxFactory: "preactElement",
      jsxFragmentFactory: "PreactFragment",
      useDefineForClassFields: false,
    },
  },
};

/** Builds a page on which members vote, from the sources in a folder. */
async function membersPage(title: string, folder: string, languages: typeof VOTING_LANGUAGES, options: BuildOptions) {
  const policy = ["require-trusted-types-for 'script'", "trusted-types 'none'"];
  const head = languages.map(([tag, text]) => `<meta name="language-${tag}" content="${hexHash(text)}">\n`).join("");
  const script = await renamed(await compile(`${folder}/main.tsx`, options));
  // The licence notices at its end stay, without the list of the files that bear them.
  const code = script.replace(/^@noble\/\S+\.js:\n/gm, "");
  return page(title, code, await compile(`${folder}/style.css`), policy, head);
}

/** Builds the voting page. A test may plant bugs in it with `plugins`. */
export const votingPage = (plugins: BuildOptions["plugins"] = []) =>
  membersPage("Vote", "vote", VOTING_LANGUAGES, { ...SMALL, plugins });

/** Builds the page on which members vote in a meeting. */
export const meetingPage = () => membersPage("Meeting", "meeting", MEETING_LANGUAGES, { ...SMALL, define: {} });

/** Builds the public board page. */
export async function boardPage(): Promise<string> {
  const define = { WORKER_SOURCE: JSON.stringify(await compile("board/worker.ts")) };
  return page("Results page", await compile("board/main.tsx", { define }), await compile("board/style.css"), [
    "worker-src blob:",
  ]);
}

/** Builds the officer's page or the desk, from its folder. */
export async function officersPage(folder: string, title: string): Promise<string> {
  const policy = ["require-trusted-types-for 'script'", "trusted-types 'none'"];
  return page(title, await compile(`${folder}/main.tsx`), await compile(`${folder}/style.css`), policy);
}

/** Builds a meeting's two pages on the desk: the chair's, and the hall's screen. */
export async function chairPages(): Promise<[chair: string, screen: string]> {
  const policy = ["require-trusted-types-for 'script'", "trusted-types 'none'"];
  return [
    await page("The chair's page", await compile("chair/main.tsx"), await compile("chair/style.css"), policy),
    await page("The hall's screen", await compile("chair/screen.tsx"), await compile("chair/screen.css"), policy),
  ];
}
