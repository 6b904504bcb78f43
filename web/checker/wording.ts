/** The rules on what members are shown and sent: withdrawals, corrections, images and deliveries (O7 to O10, G1 to G3). */
import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, hex } from "../protocol/bytes.ts";
import { Changes } from "../protocol/changes.ts";
import type { Entry } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { imagesOf, isLine, isText, type Manifest } from "../protocol/manifest.ts";

/** Lowers the letters A to Z, and drops the rest of ASCII apart from digits. */
function fold(name: string): string {
  return name.replace(/[A-Z]/g, (letter) => letter.toLowerCase()).replace(/[^a-z0-9\x80-\uffff]/g, "");
}

export class Wording {
  private readonly withdrawals: Entry<"withdraw">[] = [];
  private readonly corrections: Entry<"correct">[] = [];
  private readonly deliveries = new Map<number, number>();
  /** The digest of each image's blob. */
  private readonly images: Set<string>;

  constructor(private readonly manifest: Manifest) {
    this.images = new Set(Array.from(imagesOf(manifest), (image) => hex(sha256(fromHex(image)))));
  }

  get changes(): Changes {
    return new Changes([...this.withdrawals, ...this.corrections]);
  }

  withdraw(entry: Entry<"withdraw">): void {
    this.withdrawals.push(entry);
  }

  correct(entry: Entry<"correct">): void {
    const { number, contest, candidate, long, language, text } = entry;
    demand(number === this.corrections.length + 1, "O7", `the number ${number} is not the next`);
    demand(number <= 1000, "O8", "there are too many corrections");
    const known = language === "" || Object.hasOwn(this.manifest.translations ?? {}, language);
    demand(known && (long ? isText : isLine)(text), "O9", "the language or the text is not allowed");
    const taken = candidate > 0 && !long && this.otherNames(contest, candidate).map(fold).includes(fold(text));
    demand(!taken, "O10", "another candidate has had that name");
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
