/**
 * The second checker: the procedure of docs/specification/checker.md, written from the specification.
 *
 * It shares no code with the Go checker, and uses nothing of Node's or of the DOM. It keeps the record in memory and
 * computes for seconds at a time, so a page must run it in a worker.
 */
import { sha256 } from "@noble/hashes/sha2.js";
import { equalBytes, hex, join, split } from "../protocol/bytes.ts";
import { readSpelling, spell, SpellingError } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import { checkTheRest, partyName, type Election } from "../protocol/manifest.ts";
import { margins } from "../protocol/margin.ts";
import { resultDigest, type Result } from "../protocol/result.ts";
import { checkEveryLink, checkShuffles, open } from "./audit.ts";
import { Batch } from "./batch.ts";
import { MixedStack, type Opened } from "./stack.ts";
import { count, inForm } from "./count.ts";
import { Absence, Fault, within } from "./fault.ts";
import { checkSeen, readSeen, reportFork } from "./fork.ts";
import { Judge } from "./judge.ts";
import type { Log } from "./log.ts";
import { lotSeed } from "./lot.ts";
import { checkFiled, checkFollows, checkEnding, isAbout } from "./meeting.ts";
import { RecordCopy } from "./record.ts";
import { replay } from "./replay.ts";
import type { Extension, Progress, Report } from "./report.ts";
import type { Noticed } from "./rounds.ts";
import { Generators } from "./shuffle.ts";
import { Unfinished, type Source } from "./sources.ts";
import { Workers, type Thread } from "./workers.ts";
import { loadWhole } from "./sheets.ts";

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
  /** Other threads, to do the heavy arithmetic. */
  readonly threads?: readonly Thread[];
  readonly onProgress?: (progress: Progress) => void;
}

/** The checks that fail for any election that is not over yet. */
const EARLY = ["A12", "A13", "A14", "V12"];

function isNamed({ id }: Election, name: string): boolean {
  try {
    return name.toLowerCase() === hex(id) || spell(readSpelling(name)) === spell(id);
  } catch (error) {
    if (error instanceof SpellingError) return false;
    throw error;
  }
}

/** Makes checks A1 to A3 on a manifest. */
function checkManifest(bytes: Uint8Array, options: Options, report: Report): Election {
  const election = within("A1", () => loadWhole(bytes), "publisher");
  within("A1", () => checkTheRest(election), "publisher");
  const { id, manifest, suite } = election;
  const [insecure, fingerprint] = [suite.name !== "production", spell(id)];
  const groups = suite.description;
  report.election = { id: hex(id), fingerprint, title: manifest.title, suite: suite.name, groups, insecure };
  if (options.election !== undefined && !isNamed(election, options.election)) {
    throw new Fault("A2", "publisher", `this is the record of another election, ${fingerprint}`);
  }
  if (insecure && !options.allowInsecure) throw new Fault("A3", partyName("officer", 0), `the groups are ${groups}`);
  return election;
}

/** Makes checks A4, A5 and A17, and returns the log's entries. */
async function readLog(
  record: RecordCopy,
  election: Election,
  options: Options,
  round?: Noticed,
): Promise<Uint8Array[]> {
  const checkpoints = await record.checkpoints(election);
  const given = (options.seen ?? []).map((text) => readSeen(election, text));
  const least = Math.max(0, ...given.map(({ size }) => size));
  const own = at(checkpoints, 0).size < least ? await record.reach(election, least) : at(checkpoints, 0);
  if (round) checkFiled(round, own);
  const onProgress = (done: number) => options.onProgress?.({ step: "download", done, total: own.size });
  const { entries, leaves } = await record.log(own, onProgress);
  for (const seen of [...checkpoints, ...given]) if (seen !== own) checkSeen(own, leaves, seen);
  return entries;
}

function extension(e: Log["extensions"][number]): Extension {
  const start = { entry: e.index, closes: e.deadline };
  return e.kind === "extend"
    ? { ...start, cause: "officer" }
    : { ...start, cause: e.cause, from: e.from, until: e.until };
}

function summarize({ election, size, phase, poll, risks, extensions, stampedClaims }: Log): Report["log"] {
  const { claims, ballots } = poll.totals;
  return {
    ...{ entries: size, phase, claims, ballots, unusedCredentials: claims - ballots },
    repeatedRandomness: poll.repeatedRandomness,
    risks: risks.map((e) => ({ party: partyName(e.role, e.party), kind: e.cause, at: e.at, entries: e.entries })),
    extensions: extensions.map(extension),
    stamped_claims: election.cards.issuer
      .map(({ name }, i) => ({ party: partyName("issuer", i), group: name, claims: at(stampedClaims, i) }))
      .filter((each) => each.claims > 0),
  };
}

function countPapers(
  { election, roll, poll, wording, seal }: Log,
  opened: readonly Opened[],
  seed: Uint8Array,
): Result {
  const { shapes } = election;
  const boxes = election.boxes.map((box) => {
    const rows = split(at(opened, box.index).papers, 32 * box.layout.width);
    const piles = seal.piles.filter((pile) => pile.box === box.index);
    return { ...box, piles, papers: rows.map((row) => box.layout.fromPlaintext(row)) };
  });
  const turnout = poll.turnout.map((each, index) => ({
    members: at(roll.members, index),
    ...each,
    on_paper: at(seal.marked, index),
  }));
  const { changes } = wording;
  return count({
    shapes,
    boxes,
    turnout,
    withdrawn: shapes.map((_, index) => changes.withdrawn(index)),
    directions: seal.directions,
    incomplete: seal.incomplete,
    seed,
  });
}

/** Checks one log and what follows from it: an election's, a meeting's, or that of one `round` of a meeting. */
async function run(record: RecordCopy, options: Options, report: Report, round?: Noticed): Promise<void> {
  const { onProgress = () => undefined } = options;
  const [manifest, election] = await record.file("manifest", round ? "V13" : "A1", (bytes) => {
    const election = checkManifest(bytes, options, report);
    if (round) checkFollows(round, election);
    return [bytes, election] as const;
  });
  const own = election.manifest.meeting ? evidenceOn(election, options) : options;
  if (own.fork !== undefined) reportFork(election, own.fork);
  await record.identify(election);
  const entries = await readLog(record, election, own, round);
  const workers = new Workers(options.threads);
  const log = await replay({ record, election, manifest, workers, onProgress }, entries);
  report.log = summarize(log);
  if (round) checkEnding(round, log);
  const { excess } = log.poll;
  if (excess !== undefined) throw new Fault("C8", "issuers", `entry ${excess} is a ballot beyond its class's claims`);
  const { reason } = log.voiding;
  if (election.manifest.meeting) await checkRounds(record, log, options, report);
  else if (reason === undefined) await checkCount(record, log, workers, onProgress, report);
  else {
    await record.checkNoOtherFile();
    report.void = { reason, shares_may_have_left: log.mix.isShuffledByAll };
  }
  report.verdict = "verified";
}

/** Returns the options with only those of the user's receipts, checkpoints and proofs that are about one log. */
function evidenceOn(election: Election, { seen, fork, ...rest }: Options): Options {
  const about = (text?: string) => !!text && isAbout(election, text);
  return { ...rest, seen: seen?.filter(about), fork: about(fork) ? fork : undefined };
}

/** Checks that a meeting has ended, and then each of its rounds in turn. */
async function checkRounds(record: RecordCopy, meeting: Log, options: Options, report: Report): Promise<void> {
  if (meeting.phase !== "final") throw new Fault("V12", "board", "the meeting has not been adjourned");
  const { noticed } = meeting.rounds;
  const logs = [meeting.election, ...noticed.map(({ election }) => election)];
  const isStray = (text: string) => !logs.some((election) => isAbout(election, text));
  if (options.fork !== undefined && isStray(options.fork)) reportFork(meeting.election, options.fork);
  for (const text of options.seen?.filter(isStray) ?? []) readSeen(meeting.election, text);
  report.rounds = [];
  for (const [index, round] of noticed.entries()) {
    const { contests, round: terms } = round.election.manifest;
    const titles = Object.fromEntries(contests.map(({ id, title }) => [id, title]));
    const number = index + 1;
    const own: Report = {
      verdict: "unfinished",
      rejected: [],
      round: { number, titles, omitted: terms?.omitted ?? [] },
    };
    report.rounds.push(own);
    const given = { ...evidenceOn(round.election, options), election: undefined };
    await run(await record.below(`r/${number}/`), given, own, round).catch((error: unknown) => {
      if (error instanceof Error) error.message = `round ${number}: ${error.message}`;
      throw error;
    });
  }
  await record.checkNoOtherFile();
}

/** Checks the mix and the decryption, and counts. */
async function checkCount(
  record: RecordCopy,
  log: Log,
  workers: Workers,
  onProgress: (progress: Progress) => void,
  report: Report,
): Promise<void> {
  const { election } = log;
  if (log.phase !== "mixing" && log.phase !== "final") throw new Fault("A14", "board", "the poll has not closed");
  const judge = new Judge(new Batch(election.suite, workers), record, report.rejected);
  const stacks = [...log.mix.stacks.values()].map((entries) => new MixedStack(log, entries, judge));
  function forEachStack<T>(step: Progress["step"], work: (stack: MixedStack) => Promise<T>): Promise<T[]> {
    let done = 0;
    onProgress({ step, done, total: stacks.length });
    return Promise.all(
      stacks.map((stack) => work(stack).finally(() => onProgress({ step, done: ++done, total: stacks.length }))),
    );
  }
  const generators = new Generators(election.suite, election.id);
  await forEachStack("shuffles", (stack) => checkShuffles(stack, generators));
  for (const { chain } of stacks) chain.demandComplete();
  report.chains = stacks.map(({ chain }) => chain.links.map(({ entry }) => partyName(entry.role, entry.party)));
  const paired = (await forEachStack("shuffles", checkEveryLink)).flat();
  report.links_checked = report.chains.flat().length - paired.length;
  report.paired = paired.map(({ index, role, party, box }) => ({
    ...{ party: partyName(role, party), box: box + 1 },
    list: report.rejected.some(({ entry }) => entry === index) ? "false" : "missing",
  }));
  if (log.seal.sealed) throw new Unfinished("there is no result yet, since the ballots are still sealed");
  const byBox = (await forEachStack("decryptions", (stack) => open(stack))).flatMap((each, i) => {
    if (each instanceof Fault) throw each;
    return at(stacks, i).byBox(each);
  });
  const opened = byBox.sort(([a], [b]) => a - b).map(([, each]) => each);

  if (!log.result) throw new Fault("A14", "board", "the log has no result");
  const lastLists = stacks.map(({ last }) => last.digest).reduce((all, digest) => sha256(join([all, digest])));
  if (!equalBytes(log.result.list, lastLists)) throw new Fault("A15", "board", "the result names another list");
  onProgress({ step: "count", done: 0, total: 1 });
  const lots = opened.map(({ lot }) => lot);
  const seed = lotSeed(election, lots);
  const counted = countPapers(log, opened, seed);
  const result = inForm(counted, election.rules.resultForm);
  if (!equalBytes(log.result.count, resultDigest(result))) {
    throw new Fault("A15", "board", "the signed result is not the count of the ballots");
  }
  await record.checkNoOtherFile();
  onProgress({ step: "count", done: 1, total: 1 });
  report.seed = hex(seed);
  report.result = result;
  report.margins = margins(election, counted);
}

/**
 * The publisher's faults that signed bytes show. From a server, any other may be the transport's: a body that is cut
 * short, or a proxy's page with the status 200, looks just like a damaged file.
 */
const SIGNED = ["A2", "A17"];

/**
 * Checks a whole record, of which each source has a copy. A bad or unreadable record gives a report that says so, and
 * never an exception.
 */
export async function checkRecord(sources: readonly Source[], options: Options = {}): Promise<Report> {
  const report: Report = { verdict: "unfinished", rejected: [] };
  try {
    await run(new RecordCopy(sources), options, report);
  } catch (error) {
    if (error instanceof Unfinished) return { ...report, error: error.message };
    if (!(error instanceof Fault)) throw error;
    report.failure = { check: error.check, party: error.party, message: error.message };
    if (error instanceof Absence) return report;
    if (sources.every((source) => !source.list) && error.party === "publisher" && !SIGNED.includes(error.check)) {
      const message = `${error.message}. That may have happened on the way, or be an error page: try another server`;
      report.failure = { check: error.check, party: error.party, message };
      return report;
    }
    if (report.log?.phase === "final" || !EARLY.includes(error.check)) report.verdict = "wrong";
  }
  return report;
}
