/** Checks the mix of a closed log, from the ballots to their plaintexts (A9 to A13). */
import { equalBytes, hex, join } from "../protocol/bytes.ts";
import type { BlobName } from "../protocol/entry.ts";
import { demand, Failure, required } from "../protocol/failure.ts";
import type { Point } from "../protocol/group.ts";
import { at } from "../protocol/lists.ts";
import { partyName } from "../protocol/manifest.ts";
import { Chain } from "./chain.ts";
import { plaintexts, verifyDecryption, type Part } from "./decryption.ts";
import { HOLDER_ROLES, type HolderRole } from "./escrow.ts";
import { Fault, within } from "./fault.ts";
import { List, type Setting } from "./list.ts";
import type { Log } from "./log.ts";
import { lotCiphertext, lotSeed, singleRow } from "./lot.ts";
import { subject, type Decryption, type Logged, type Shuffle } from "./mix.ts";
import { listOf, type RecordCopy } from "./record.ts";
import type { Progress, Report } from "./report.ts";
import { Generators, verifyShuffle } from "./shuffle.ts";

/** A valid decryption: its shares of the last list, and of the lot's ciphertext. */
interface Opening extends Part {
  readonly party: number;
  readonly lot: readonly Point[];
}

export class Audit {
  private readonly setting: Setting;
  private readonly generators: Generators;
  private readonly first: List;
  private readonly lot: List;
  private readonly lists = new Map<string, List>();

  constructor(
    private readonly log: Log,
    private readonly record: RecordCopy,
    private readonly rejected: Report["rejected"],
    private readonly onProgress: (progress: Progress) => void,
  ) {
    const { id, suite, layout } = log.election;
    const key = required(log.ceremony.keys, "L10", "the keys are not ready").ballot;
    this.setting = { election: id, group: suite.group, key, count: log.poll.ciphertexts.length };
    this.generators = new Generators(suite, id);
    this.first = listOf(log.poll.ciphertexts, 32 * (layout.width + 1));
    this.lot = lotCiphertext(log.election);
    this.lists.set(hex(this.first.digest), this.first);
  }

  /** Checks every shuffle whose input is in the record, and returns the complete chain. */
  async shuffles(): Promise<Chain> {
    const { events } = this.log.mix;
    const chain = new Chain(this.log, this.first);
    for (const [done, event] of events.entries()) {
      this.onProgress({ step: "shuffles", done, total: events.length });
      if ("target" in event) {
        chain.addVote(event);
        continue;
      }
      const output = await this.judge(event, async () => {
        const input = await this.inputOf(event);
        return input && this.checkShuffle(event, input);
      });
      if (output) chain.addShuffle(event, output);
    }
    chain.demandComplete();
    return chain;
  }

  /** Checks the decryptions of the last list, and returns its plaintexts and the seed of the lots. */
  async decryptions(last: List): Promise<{ plaintexts: Point[][]; seed: Uint8Array }> {
    const { election, mix, escrow } = this.log;
    const entries: Logged<Decryption>[] = [];
    for (const entry of mix.decryptions) {
      if (equalBytes(entry.list, last.digest)) entries.push(entry);
      else this.reject(entry, new Failure("A10", "it decrypts another list than the chain's last"));
    }

    const openings: Opening[] = [];
    const missing = new Set<string>();
    for (const mixer of election.cards.mixer.keys()) {
      this.onProgress({ step: "decryptions", done: mixer, total: election.cards.mixer.length });
      const forMixer = entries.filter((entry) => subject(entry) === mixer);
      const own = await this.firstValid(
        forMixer.filter(({ kind }) => kind === "decryption"),
        1,
        last,
      );
      openings.push(...own);
      if (own.length > 0) continue;
      if (!escrow.lost.has(mixer)) missing.add(partyName("mixer", mixer));
      for (const role of escrow.lost.has(mixer) ? HOLDER_ROLES : []) {
        const held = forMixer.filter((entry) => entry.kind !== "decryption" && entry.role === role);
        const valid = await this.firstValid(held, escrow.threshold[role], last);
        if (valid.length === escrow.threshold[role]) openings.push(...this.interpolate(mixer, role, valid));
        else for (const holder of this.silentHolders(mixer, role, valid)) missing.add(holder);
      }
    }
    if (missing.size > 0) throw new Fault("A13", [...missing].join(", "), "a valid decryption is missing");

    const lots = openings.map((opening) => ({ ...opening, shares: opening.lot }));
    const seed = lotSeed(election, at(plaintexts({ ...this.setting, count: 1 }, this.lot, lots), 0));
    return { plaintexts: plaintexts(this.setting, last, openings), seed };
  }

  private reject({ index, role, party }: Logged<Shuffle | Decryption>, { check, message }: Failure): void {
    this.rejected.push({ entry: index, party: partyName(role, party), check, message });
    this.rejected.sort((a, b) => a.entry - b.entry);
  }

  /** Runs an entry's checks, and rejects it if one fails. Damage to the copy is not its author's fault, and is thrown. */
  private async judge<T>(entry: Logged<Shuffle | Decryption>, check: () => Promise<T>): Promise<T | undefined> {
    try {
      return await check();
    } catch (error) {
      if (!(error instanceof Failure) || error instanceof Fault) throw error;
      this.reject(entry, error);
      return undefined;
    }
  }

  private async bytes(blob: BlobName): Promise<Uint8Array> {
    return join(required(await this.record.blob(blob), "A9", "a blob is malformed"));
  }

  /** Returns a list of ciphertexts. It is kept, since the next proof starts from it. */
  private async list(blob: BlobName): Promise<List> {
    const list = this.lists.get(hex(blob.digest)) ?? new List(blob.digest, await this.bytes(blob));
    this.lists.set(hex(blob.digest), list);
    return list;
  }

  /** Returns a shuffle's input, if that is the first list or an output anywhere in the log. A malformed one fails A9. */
  private async inputOf({ input }: Shuffle): Promise<List | undefined> {
    const outputs = this.log.mix.events.flatMap((event) => ("output" in event ? [event.output] : []));
    const blob = outputs.find(({ digest }) => equalBytes(digest, input));
    return blob ? this.list(blob) : this.lists.get(hex(input));
  }

  private async checkShuffle(entry: Shuffle, input: List): Promise<List> {
    const { role, party, position, m } = entry;
    const [output, proof] = [await this.list(entry.output), await this.bytes(entry.proof)];
    verifyShuffle(
      this.generators,
      { ...this.setting, prover: partyName(role, party), position, m, input, output },
      proof,
    );
    return output;
  }

  /** Goes through decryptions until those of `wanted` different authors are valid. */
  private async firstValid(entries: readonly Logged<Decryption>[], wanted: number, last: List): Promise<Opening[]> {
    const valid: Opening[] = [];
    for (const entry of entries) {
      if (valid.length === wanted || valid.some(({ party }) => party === entry.party)) continue;
      const opening = await this.judge(entry, () => this.checkDecryption(entry, last));
      if (opening) valid.push(opening);
    }
    return valid;
  }

  private async checkDecryption(entry: Decryption, last: List): Promise<Opening> {
    const { ceremony, escrow } = this.log;
    const { role, party } = entry;
    const keys =
      entry.kind === "decryption"
        ? required(ceremony.mixerKeys.get(party), "L10", "the mixer has no key")
        : escrow.holderKeys(entry.lost, role, party);
    const statement = { ...this.setting, prover: partyName(role, party), keys };
    const shares = new List(entry.shares.digest, await this.bytes(entry.shares));
    const size = 32 * keys.length;
    demand(entry.lot.length === size + 96, "A11", "its part of the lot has the wrong length");
    const ofLot = { ...statement, count: 1, list: this.lot, shares: singleRow(entry.lot.subarray(0, size)) };
    const lot = within("A11", () => verifyDecryption(ofLot, entry.lot.subarray(size)));
    return {
      party,
      coefficient: 1n,
      keys,
      lot,
      shares: verifyDecryption({ ...statement, list: last, shares }, entry.proof),
    };
  }

  /** Gives a threshold of holders the coefficients that make their shares add up to their part of a mixer's. */
  private interpolate(mixer: number, role: HolderRole, openings: readonly Opening[]): Opening[] {
    const holders = this.log.escrow.holders(mixer, role);
    const numbers = openings.map(({ party }) => holders.indexOf(party) + 1);
    const { scalars } = this.setting.group;
    return openings.map((opening, i) => ({ ...opening, coefficient: scalars.lagrange(at(numbers, i), numbers) }));
  }

  private silentHolders(mixer: number, role: HolderRole, valid: readonly Opening[]): string[] {
    const silent = this.log.escrow
      .holders(mixer, role)
      .filter((holder) => !valid.some(({ party }) => party === holder));
    return silent.map((holder) => partyName(role, holder));
  }
}
