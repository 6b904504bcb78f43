/** Checks the mix of a closed log, box by box, from the ballots to their plaintexts (A9 to A13). */
import { equalBytes } from "../protocol/bytes.ts";
import type { Box } from "../protocol/classes.ts";
import type { Entry } from "../protocol/entry.ts";
import { Failure, required } from "../protocol/failure.ts";
import { at } from "../protocol/lists.ts";
import { partyName } from "../protocol/manifest.ts";
import { Chain } from "./chain.ts";
import { plaintexts, rowOf, type Decrypter } from "./decryption.ts";
import type { HolderRole } from "./escrow.ts";
import { Fault } from "./fault.ts";
import type { Judge } from "./judge.ts";
import type { List, Setting } from "./list.ts";
import type { Log } from "./log.ts";
import { lotPoint } from "./lot.ts";
import type { BoxEntries, Decryption, Logged, Shuffle } from "./mix.ts";
import { findOpenings } from "./openings.ts";
import { listOf } from "./record.ts";
import { readShuffle, type Generators } from "./shuffle.ts";
import { blameSlices, openBySlices } from "./slices.ts";

/** The plaintexts of a box's last list, row after row, and that of the lot's ciphertext. */
export interface Opened {
  readonly papers: Uint8Array;
  readonly lot: Uint8Array;
}

/** One box of a closed log. */
export class MixedBox {
  readonly setting: Setting;
  readonly entries: BoxEntries;
  readonly chain: Chain;
  /** The ciphertext that nobody made. */
  readonly lot: List;
  private readonly first: List;

  constructor(
    readonly log: Log,
    private readonly box: Box,
    readonly judge: Judge,
  ) {
    const [{ id, suite }, { width }] = [log.election, box.layout];
    const key = required(log.ceremony.ballotKey, "L10", "the keys are not ready").slice(0, width);
    const papers = at(log.poll.papers, box.index);
    this.setting = { election: id, group: suite.group, key, count: papers.length };
    this.entries = at(log.mix.boxes, box.index);
    this.first = listOf(papers, 32 * (width + 1));
    this.chain = new Chain(log, this.first);
    this.lot = rowOf(lotPoint(log.election), width);
  }

  get last(): List {
    return this.chain.last;
  }

  /** Checks every shuffle whose input is in the record, and builds the chain from the valid ones. */
  async checkShuffles(generators: Generators): Promise<void> {
    const { judge, first, log } = this;
    const { shuffles } = this.entries;
    const source = ({ input }: Shuffle) => shuffles.find(({ output }) => equalBytes(output.digest, input))?.output;
    const known = shuffles.filter((entry) => source(entry) ?? equalBytes(entry.input, first.digest));
    const valid = await judge.valid(known, async (entry) => {
      const { role, party, position, m } = entry;
      const blob = equalBytes(entry.input, first.digest) ? undefined : source(entry);
      const [input, output] = [blob ? await judge.list(blob) : first, await judge.list(entry.output)];
      const box = log.election.manifest.version > 1 ? this.box.index : undefined;
      const statement = { ...this.setting, box, prover: partyName(role, party), position, m, input, output };
      return { output, proof: readShuffle(generators, statement, (await judge.list(entry.proof)).bytes) };
    });
    const events = [...valid, ...log.mix.votes.map((entry) => ({ entry }))];
    for (const event of events.sort((a, b) => a.entry.index - b.entry.index)) {
      if ("output" in event) this.chain.addShuffle(event.entry, event.output);
      else this.chain.addVote(event.entry);
    }
  }

  /** Checks the slices and the full decryptions of the last list. It returns a fault of A13 if neither opens it. */
  async open(): Promise<Opened | Fault> {
    const digests = this.ofLastList(this.entries.digests);
    const [sliced, { openings, missing }] = await Promise.all([openBySlices(this), findOpenings(this)]);
    if (missing.length > 0) return sliced ?? new Fault("A13", missing.join(", "), "a valid decryption is missing");
    const { batch } = this.judge;
    const lots = openings.map((opening) => ({ ...opening, shares: opening.lot }));
    const opened = sliced ?? {
      papers: await plaintexts(batch, this.setting.key, this.last, openings),
      lot: await plaintexts(batch, this.setting.key, this.lot, lots),
    };
    blameSlices(this, digests, openings, opened.papers);
    return opened;
  }

  /** Makes check A10, and returns the entries that pass. */
  ofLastList<E extends Logged<Decryption | Entry<"shares-digest">>>(entries: readonly E[]): E[] {
    const others = entries.filter(({ list }) => !equalBytes(list, this.last.digest));
    for (const entry of others)
      this.judge.reject(entry, new Failure("A10", "it is of another list than the chain's last"));
    return entries.filter((entry) => !others.includes(entry));
  }

  /** Returns the statement of a party that decrypts with a mixer's keys: its own, or its shares of a lost one's. */
  decrypter(role: HolderRole, party: number, mixer: number): Decrypter {
    const { ceremony, escrow } = this.log;
    const keys =
      role === "mixer" && party === mixer
        ? required(ceremony.mixerKeys.get(party), "L10", "the mixer has no key")
        : escrow.holderKeys(mixer, role, party);
    return { ...this.setting, prover: partyName(role, party), keys: keys.slice(0, this.setting.key.length) };
  }
}
