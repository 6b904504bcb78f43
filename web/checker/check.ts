/**
 * The second checker: the procedure of docs/specification/checker.md, written from the specification alone.
 *
 * It shares no code with the Go checker, and uses nothing of Node's or of the DOM. It keeps the record in memory and
 * computes for seconds at a time, so a page must run it in a worker.
 */
import { equalBytes, fromUtf8, hex } from "../protocol/bytes.ts";
import { verifyCheckpoint } from "../protocol/checkpoint.ts";
import { readSpelling, spell, SpellingError } from "../protocol/code.ts";
import type { BlobName, Entry } from "../protocol/entry.ts";
import { checkSigningKeys, loadElection, partyName, type Election } from "../protocol/manifest.ts";
import { resultDigest } from "../protocol/result.ts";
import { Audit } from "./audit.ts";
import { count } from "./count.ts";
import { Fault, within } from "./fault.ts";
import { checkSeen, reportFork } from "./fork.ts";
import { Log } from "./log.ts";
import { RecordCopy, type Source } from "./record.ts";
import type { Progress, Report } from "./report.ts";

export type { Progress, Report, Source };

export interface Options {
  /** The identity, in hexadecimal, or the fingerprint that the election must have. */
  readonly election?: string;
  /** Accept the suite test-small. The report then marks the election as insecure. */
  readonly allowInsecure?: boolean;
  /** Texts of receipts or checkpoints that the record must agree with. */
  readonly seen?: readonly string[];
  /** The JSON of a proof of a fork. */
  readonly fork?: string;
  readonly onProgress?: (progress: Progress) => void;
}

/** The number of claims and ballots whose equations are added up. */
const BATCH_SIZE = 1024;
const ENTRIES_PER_PROGRESS = 32;

function isNamed({ id }: Election, name: string): boolean {
  try {
    return name.toLowerCase() === hex(id) || spell(readSpelling(name)) === spell(id);
  } catch (error) {
    if (error instanceof SpellingError) return false;
    throw error;
  }
}

/** Makes checks A1 to A3. */
async function checkManifest(record: RecordCopy, options: Options, report: Report): Promise<Election> {
  const bytes = await record.file("manifest", "A1");
  const election = within("A1", () => loadElection(bytes), "publisher");
  within("A1", () => checkSigningKeys(election), "publisher");
  const { id, manifest, suite } = election;
  const insecure = suite.name !== "production";
  const fingerprint = spell(id);
  report.election = {
    id: hex(id),
    fingerprint,
    title: manifest.title,
    suite: suite.name,
    groups: suite.description,
    insecure,
  };
  if (options.election !== undefined && !isNamed(election, options.election)) {
    throw new Fault("A2", "publisher", `this is the record of another election, ${fingerprint}`);
  }
  if (insecure && !options.allowInsecure) throw new Fault("A3", "officer", `the groups are ${suite.description}`);
  return election;
}

function mixBlobs(entry: Entry): BlobName[] {
  return "output" in entry ? [entry.output, entry.proof] : "shares" in entry ? [entry.shares] : [];
}

/** Makes checks A4 to A8, and A17. */
async function checkLog(record: RecordCopy, election: Election, options: Options): Promise<Log> {
  const note = fromUtf8(await record.file("checkpoint", "A4"));
  const checkpoint = within("A4", () => verifyCheckpoint(election, note), "publisher");
  const total = checkpoint.size;
  const { entries, leaves } = await record.log(checkpoint, (done) =>
    options.onProgress?.({ step: "download", done, total }),
  );
  for (const text of options.seen ?? []) checkSeen(election, checkpoint, leaves, text);

  const log = new Log(election, BATCH_SIZE);
  for (const [done, bytes] of entries.entries()) {
    if (done % ENTRIES_PER_PROGRESS === 0) options.onProgress?.({ step: "log", done, total });
    const entry = within("A6", () => log.append(bytes), "board");
    if (entry.kind === "roll") {
      const chunks = await record.blob(entry.keys);
      if (!chunks) throw new Fault("A8", partyName(entry.role, entry.party), `the blob of entry ${done} is malformed`);
      log.roll.supply(entry, chunks);
    }
    if (record.exhaustive) for (const blob of mixBlobs(entry)) await record.blob(blob);
  }
  within("A6", () => log.poll.settle(), "board");
  return log;
}

function summarize({ size, phase, roll, poll }: Log): Report["log"] {
  const [claims, ballots] = [roll.claimed.size, poll.ciphertexts.length];
  const distinct = new Set(poll.ciphertexts.map((ciphertext) => hex(ciphertext.subarray(0, 32)))).size;
  return {
    entries: size,
    phase,
    claims,
    ballots,
    unusedCredentials: claims - ballots,
    repeatedRandomness: ballots - distinct,
  };
}

async function run(record: RecordCopy, options: Options, report: Report): Promise<void> {
  const { onProgress = () => undefined } = options;
  const election = await checkManifest(record, options, report);
  if (options.fork !== undefined) reportFork(election, options.fork);
  const log = await checkLog(record, election, options);
  report.log = summarize(log);
  if (log.phase !== "mixing" && log.phase !== "final") throw new Fault("A14", "board", "the poll has not closed");

  const audit = new Audit(log, record, report.rejected, onProgress);
  const { links, last } = await audit.shuffles();
  report.chain = links.map(({ role, party }) => partyName(role, party));
  const { plaintexts, seed } = await audit.decryptions(last);

  if (!log.result) throw new Fault("A14", "board", "the log has no result");
  if (!equalBytes(log.result.list, last.digest)) throw new Fault("A15", "board", "the result names another list");
  onProgress({ step: "count", done: 0, total: 1 });
  const { layout } = election;
  const marks = plaintexts.map((plaintext) => layout.fromPlaintext(plaintext));
  const result = count(layout.contests, marks, seed);
  if (!equalBytes(log.result.count, resultDigest(result))) {
    throw new Fault("A15", "board", "the signed result is not the count of the ballots");
  }
  await record.checkNoOtherFile();
  onProgress({ step: "count", done: 1, total: 1 });
  report.seed = hex(seed);
  report.result = result;
  report.verified = true;
}

/** Checks a whole record. A bad or unreadable record gives a report with a failure, and never an exception. */
export async function checkRecord(source: Source, options: Options = {}): Promise<Report> {
  const report: Report = { verified: false, rejected: [] };
  try {
    await run(new RecordCopy(source), options, report);
  } catch (error) {
    if (!(error instanceof Fault)) throw error;
    report.failure = { check: error.check, party: error.party, message: error.message };
  }
  return report;
}
