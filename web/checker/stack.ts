/** What the checks of one stack share. */
import { equalBytes } from "../protocol/bytes.ts";
import { columnsOfList, type Entry, type Logged } from "../protocol/entry.ts";
import { Failure, required } from "../protocol/failure.ts";
import { at } from "../protocol/lists.ts";
import { partyName } from "../protocol/manifest.ts";
import { Chain } from "./chain.ts";
import { rowOf, type Decrypter } from "./decryption.ts";
import type { HolderRole } from "./escrow.ts";
import type { Judge } from "./judge.ts";
import type { List, Setting } from "./list.ts";
import type { Log } from "./log.ts";
import { lotPoint } from "./lot.ts";
import type { StackEntries, Decryption } from "./mix.ts";
import { listOf } from "./record.ts";

/** The plaintexts of a stack's last list, row after row, and that of the lot's ciphertext. */
export interface Opened {
  readonly papers: Uint8Array;
  readonly lot: Uint8Array;
}

/** One stack of a closed log. */
export class MixedStack {
  readonly setting: Setting;
  readonly chain: Chain;
  /** The ciphertext that nobody made. */
  readonly lot: List;
  readonly first: List;

  constructor(
    readonly log: Log,
    readonly entries: StackEntries,
    readonly judge: Judge,
  ) {
    const [{ id, suite }, { width }] = [log.election, entries];
    const key = required(log.ceremony.ballotKey, "L10", "the keys are not ready").slice(0, width);
    const papers = entries.parts.flatMap(({ box }) => at(log.poll.papers, box));
    this.setting = { election: id, group: suite.group, key, count: papers.length };
    this.first = listOf(papers, 32 * (width + 1), columnsOfList(log.election, width));
    this.chain = new Chain(log, this.first);
    this.lot = rowOf(lotPoint(log.election), width);
  }

  get last(): List {
    return this.chain.last;
  }

  /** Cuts the plaintexts into those of each box. */
  byBox({ papers, lot }: Opened): [box: number, opened: Opened][] {
    let end = 0;
    return this.entries.parts.map(({ box, count }) => {
      const start = end;
      end += 32 * this.entries.width * count;
      return [box, { papers: papers.subarray(start, end), lot }];
    });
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
