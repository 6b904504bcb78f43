import assert from "node:assert/strict";
import { test } from "node:test";
import { utf8 } from "../protocol/bytes.ts";
import { parseEntry, type Kind } from "../protocol/entry.ts";
import { at, generate } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { bytes64, readVectors, type LogVectors } from "../protocol/testing.ts";
import { Board, MAX_LISTED } from "./board.ts";
import { PollReader } from "./poll.ts";
import { demote, leaveHome } from "./route.ts";

const { manifest, steps } = readVectors("v3/log") as LogVectors;
const election = loadElection(utf8(manifest));
const log = steps.filter(({ refusal }) => !refusal).map(({ entry }, index) => ({ index, entry: bytes64(entry) }));
const ofKinds = (...kinds: Kind[]) => log.filter(({ entry }) => kinds.includes(parseEntry(election, entry).kind));
const open = at(ofKinds("open"), 0);
const withdrawal = { ...at(ofKinds("withdraw"), 0), index: log.length };
const { signal } = new AbortController();

/** Returns a board whose nodes answer with true entries of the log. The receipts are taken as checked. */
function boardOf(answer: (url: string, known: number) => typeof log): Board {
  const urls = (role: "board" | "issuer") => new Map(election.cards[role].map((_, i) => [i, `${role}${i}`]));
  const read = (url: string, query: string) => Promise.resolve(answer(url, Number(/known=(\d+)/.exec(query)?.[1])));
  const own = { election, urls, read, receipts: (page: typeof log) => page, asked: "board", given: {} };
  return Object.setPrototypeOf(own, Board.prototype) as Board;
}

function askFirstNodesFirst(board: Board): void {
  for (const [i, url] of [...board.urls("board"), ...board.urls("issuer")]) if (i > 0) demote(url);
}

const AT_FRONTS = { fronted: true, asked: "issuer", start: () => Promise.resolve({}), lookAgain: () => undefined };

test("a group that runs most of the issuers is not a majority by itself", () => {
  const issuer = ["big", "big", "big", "one", "other"].map((name) => ({ ...at(election.cards.issuer, 0), name }));
  const urls = () => new Map(issuer.map(({ name }, i) => [i, `${name}${i}`]));
  const board = boardOf(() => []);
  Object.assign(board, AT_FRONTS, { urls, election: { ...election, cards: { ...election.cards, issuer } } });
  assert.equal(board.nodes("issuer").belief, 4);
});

test("a member asks the fronts, and a replica only if none answers", async () => {
  let [truth, down] = [[open], "board"];
  const board = boardOf((url) => (url.startsWith(down) ? assert.fail("down") : truth));
  const reader = new PollReader(Object.assign(board, AT_FRONTS));
  assert.equal((await reader.read(signal)).phase, "open");
  [truth, down] = [[open, withdrawal], "issuer"];
  assert.equal((await reader.read(signal)).changes.withdrawals.length, 1);
});

test("a refused claim hears of a change that lies beyond what fronts list", async () => {
  const listed = generate(MAX_LISTED, (i) => ({ ...open, index: log.length + i }));
  const beyond = [{ ...withdrawal, index: log.length + MAX_LISTED }];
  function read(url: string, query: string) {
    if (!query.includes("from=")) return Promise.resolve(listed);
    return url.startsWith("board") ? Promise.resolve(beyond) : Promise.reject(new Error("ask a replica"));
  }
  const board = boardOf(() => []);
  const rules = { ...election.rules, claimsNameChanges: true };
  const reader = new PollReader(Object.assign(board, AT_FRONTS, { read, election: { ...election, rules } }));
  const poll = await reader.catchUp({ changes: 0, deadline: 0 }, "issuer0", signal);
  assert.equal(poll.changes.withdrawals.length, 1);
});

test("a replica that lists other entries cannot make the others say that nothing is new", async () => {
  let truth = [open];
  const padded = ofKinds("start", "mixer-key", "open");
  const board = boardOf((url, known) => (url === "board0" ? padded : truth.length > known ? truth : []));
  leaveHome();
  askFirstNodesFirst(board);
  const reader = new PollReader(board);
  await reader.read(signal);
  truth = [open, withdrawal];
  assert.equal((await reader.read(signal)).changes.withdrawals.length, 1);
});

test("a list of other entries than were asked for is no answer", async () => {
  const get = (_: string, __: number, read: (body: unknown) => unknown) => Promise.resolve([open]).then(read);
  const board = Object.assign(
    boardOf(() => []),
    { get },
  );
  const entries = (kind: Kind) => Board.prototype.entries.call(board, [kind], (all) => all.length, signal);
  assert.equal(await entries("open"), 1);
  await assert.rejects(entries("result"), RangeError);
});
