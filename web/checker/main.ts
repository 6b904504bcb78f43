import { readdir } from "node:fs/promises";
import { parseArgs } from "node:util";
import { fromUtf8 } from "../protocol/bytes.ts";
import { checkRecord, type Progress } from "./check.ts";
import { folderSource, readBounded } from "./folder.ts";
import { httpSource } from "./http.ts";
import { describe } from "./text.ts";
import { withThreads } from "./threads.ts";

const USAGE = `usage: make second-check RECORD=DIR|URL [FLAGS='OPTION...']

Checks a whole record, and exits 1 unless it is verified. FLAGS may hold the URLs of more copies.

  --election ID     the identity or fingerprint that the election must have
  --allow-insecure  accept the INSECURE suite test-small
  --seen FILE       a receipt or checkpoint that the record must agree with; may be repeated
  --fork FILE       a proof that the replicas signed two conflicting logs
  --json            print the report, with every stage of the count, as JSON`;

/** Returns a function that prints progress to standard error: each new step, and otherwise every 5 seconds. */
function progressPrinter(): (progress: Progress) => void {
  let last = { step: "", time: 0 };
  return ({ step, done, total }) => {
    if (step === last.step && Date.now() < last.time + 5000) return;
    last = { step, time: Date.now() };
    console.error(`${step}: ${done} of ${total}`);
  };
}

async function readText(path: string): Promise<string> {
  return fromUtf8(await readBounded(path));
}

async function main(): Promise<boolean> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      election: { type: "string" },
      // --allow-insecure makes trials cheap, and is off since test-small protects nothing. Turn it on only for a trial's
      // record. See journal/testing/rehearsal.md.
      "allow-insecure": { type: "boolean" },
      "every-link": { type: "boolean" }, // As for `hustings verify`, it changes nothing.
      seen: { type: "string", multiple: true },
      fork: { type: "string" },
      // --json gives stable fields and every stage, and is off since people read plain text. Turn it on for a script.
      json: { type: "boolean" },
    },
  });
  const [place] = positionals;
  const remote = positionals.every((each) => /^https?:\/\//.test(each));
  if (!place || (!remote && positionals.length > 1))
    throw new Error(`name one folder, or any number of URLs\n${USAGE}`);
  if (!remote) await readdir(place); // A mistyped path is no fault of the publisher's.
  const options = {
    election: values.election,
    allowInsecure: values["allow-insecure"],
    seen: await Promise.all((values.seen ?? []).map(readText)),
    fork: values.fork === undefined ? undefined : await readText(values.fork),
    onProgress: progressPrinter(),
  };
  const sources = remote ? positionals.map(httpSource) : [folderSource(place)];
  const report = await withThreads((threads) => checkRecord(sources, { ...options, threads }));
  console.log(values.json ? JSON.stringify(report, null, 1) : describe(report));
  return report.verdict === "verified";
}

// Only a verified record clears this, so no other way of ending can look like success.
process.exitCode = 1;
try {
  if (await main()) process.exitCode = 0;
} catch (error) {
  console.error(`error: ${error instanceof Error ? error.message : String(error)}`);
}
