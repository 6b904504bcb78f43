/** The rules on what members are shown and sent: withdrawals, corrections, images and deliveries (O7 to O12, G1 to G3). */
import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, hex, join, uint, utf8 } from "../protocol/bytes.ts";
import { Changes, heeds } from "../protocol/changes.ts";
import type { Entry } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { at } from "../protocol/lists.ts";
import { imagesOf, isLine, isText, type Election, type Manifest } from "../protocol/manifest.ts";

/** Lowers the letters A to Z, and drops the rest of ASCII apart from digits. */
function fold(name: string): string {
  return name.replace(/[A-Z]/g, (letter) => letter.toLowerCase()).replace(/[^a-z0-9\x80-\uffff]/g, "");
}

export class Wording {
  private readonly withdrawals: Entry<"withdraw">[] = [];
  private readonly corrections: Entry<"correct">[] = [];
  private readonly consents = new Map<number, Set<string>>();
  private readonly deliveries = new Map<number, number>();
  /** The digest of each image's blob. */
  private readonly images: Set<string>;

  constructor(private readonly manifest: Manifest) {
    this.images = new Set(Array.from(imagesOf(manifest), (image) => hex(sha256(fromHex(image)))));
  }

  get changes(): Changes {
    return new Changes([...this.withdrawals, ...this.corrections]);
  }

  /** Counts the withdrawals and corrections that a class's claims must name. */
  changesFor(election: Election, index: number): number {
    const own = at(election.classes, index);
    const count = (changes: readonly { contest: number }[]) =>
      changes.filter(({ contest }) => heeds(election, own, contest)).length;
    return count(this.withdrawals) + count(this.corrections);
  }

  consent({ party, change }: Entry<"consent">): void {
    const given = this.consents.get(party) ?? new Set();
    demand(given.size < 10_000, "O12", "the registrar has agreed to too many changes");
    this.consents.set(party, given.add(hex(change)));
  }

  withdraw(entry: Entry<"withdraw">, needsConsent: boolean): void {
    this.demandConsent(entry.body, needsConsent);
    this.withdrawals.push(entry);
  }

  correct(entry: Entry<"correct">, needsConsent: boolean): void {
    const { number, contest, candidate, long, language, text } = entry;
    demand(number === this.corrections.length + 1, "O7", `the number ${number} is not the next`);
    demand(number <= 1000, "O8", "there are too many corrections");
    const known = language === "" || Object.hasOwn(this.manifest.translations ?? {}, language);
    demand(known && (long ? isText : isLine)(text), "O9", "the language or the text is not allowed");
    const taken = candidate > 0 && !long && this.otherNames(contest, candidate).map(fold).includes(fold(text));
    demand(!taken, "O10", "another candidate has had that name");
    const earlier = this.corrections.filter(
      (c) => c.contest === contest && c.candidate === candidate && c.long === long && c.language === language,
    );
    this.demandConsent(
      join([entry.body.subarray(0, 1), uint(2, earlier.length + 1), entry.body.subarray(3)]),
      needsConsent,
    );
    this.corrections.push(entry);
  }

  image({ image }: Entry<"image">): void {
    demand(image.rows >= 1 && image.rows <= 262_144, "G1", "the image is empty or too large");
    demand(this.images.has(hex(image.digest)), "G2", "the manifest names no such image");
  }

  delivery({ party, number }: Entry<"delivery">): void {
    demand(number > (this.deliveries.get(party) ?? 0) && number <= 10_000, "G3", "the number is not a later one");
    this.deliveries.set(party, number);
  }

  private demandConsent(change: Uint8Array, needsConsent: boolean): void {
    if (!needsConsent) return;
    const hash = hex(sha256(join([utf8("hustings/v3/change"), change])));
    const agreed = this.manifest.registrars.every((_, party) => this.consents.get(party)?.has(hash));
    demand(agreed, "O11", "a registrar has not agreed to the change");
  }

  /** Returns every name that the other candidates of a contest have had. */
  private otherNames(contest: number, candidate: number): string[] {
    const { contests, translations = {} } = this.manifest;
    const names = (contests[contest]?.candidates ?? []).filter((_, i) => i + 1 !== candidate).map(({ name }) => name);
    const translated = Object.values(translations).flatMap((table) =>
      names.flatMap((name) => (Object.hasOwn(table, name) ? (table[name] ?? []) : [])),
    );
    const corrected = this.corrections.filter(
      (each) => each.contest === contest && !each.long && each.candidate > 0 && each.candidate !== candidate,
    );
    return [...names, ...translated, ...corrected.map(({ text }) => text)];
  }
}
