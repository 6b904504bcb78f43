/** The reader's language: the pages' own text, the election's translations, numbers and times. */
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { BoardMessages } from "../locale/board/en.ts";
import { en, type Messages } from "../locale/en.ts";
import type { MeetingMessages } from "../locale/meeting/en.ts";
import { Changes } from "../protocol/changes.ts";
import { at } from "../protocol/lists.ts";
import type { Contest, Manifest } from "../protocol/manifest.ts";

export type Key = keyof Messages | keyof BoardMessages | keyof MeetingMessages;

type Texts = Partial<Record<Key, string>>;

/** The languages that the pages speak, and the direction of each. */
export const LOCALES: Readonly<Record<string, "ltr" | "rtl" | undefined>> = {
  en: "ltr",
  es: "ltr",
  fr: "ltr",
  de: "ltr",
  pt: "ltr",
  ar: "rtl",
};

/** The page's own text, in the languages that are loaded. The board page and the meeting page put in their larger ones. */
export const TEXTS: Record<string, Texts | undefined> = { en };

const MOTION_OPTIONS = ["for", "against", "abstain", "chairDecides"] as const;

/** The blocks of Hebrew, Arabic and their neighbours. */
const RIGHT_TO_LEFT = /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc]/;

export const primary = (tag: string) => tag.replace(/-.*/, "").toLowerCase();

/** Returns the languages on offer: the election's own, and then the others that the pages speak. */
export function languages(manifest?: Manifest): string[] {
  const own = manifest ? [manifest.language, ...Object.keys(manifest.translations ?? {})] : [];
  return [...new Set([...own, ...Object.keys(LOCALES).filter((tag) => !own.map(primary).includes(tag))])];
}

/** Returns a tag's likely language, script and region, such as zh, Hant and TW for zh-TW. */
function likely(tag: string): (string | undefined)[] {
  try {
    const { language, script, region } = new Intl.Locale(tag).maximize();
    return [language, script, region];
  } catch {
    return [primary(tag)]; // A manifest or a link may hold a tag that Intl does not allow.
  }
}

/** Returns the closest on offer to the first wanted language that has one, or else the first on offer. */
export function chooseLanguage(wanted: readonly string[], offered: readonly string[]): string {
  const sharing = (tag: string, parts: number) =>
    offered.find((each) => String(likely(each).slice(0, parts)) === String(likely(tag).slice(0, parts)));
  const match = (tag: string) =>
    offered.includes(tag) ? tag : (sharing(tag, 3) ?? sharing(tag, 2) ?? sharing(tag, 1));
  return wanted.map(match).find(Boolean) ?? at(offered, 0);
}

/** Returns a language's name in that language. */
export function languageName(tag: string): string {
  try {
    const name = new Intl.DisplayNames(tag, { type: "language" }).of(tag) ?? tag;
    return name.charAt(0).toUpperCase() + name.slice(1);
  } catch {
    return tag; // A manifest allows some tags that Intl does not.
  }
}

/** A text that the officer can correct: the election's title, a contest's title or text, or a name or statement. */
export interface Wordable {
  readonly contest?: Contest;
  /** From 1. */
  readonly candidate?: number;
  /** Whether it is a contest's text or a candidate's statement. */
  readonly long?: boolean;
}

interface Words {
  readonly text: string;
  readonly lang?: string;
}

export class Text {
  /** The language of the pages' own text, which is English if they do not speak the reader's. */
  readonly locale: string;
  readonly dir: "ltr" | "rtl";
  private readonly numbers: Intl.NumberFormat;

  constructor(
    readonly language: string,
    private readonly manifest?: Manifest,
    private readonly changes = new Changes(),
  ) {
    const spoken = TEXTS[primary(language)] && LOCALES[primary(language)];
    this.locale = spoken ? primary(language) : "en";
    this.dir = spoken ?? "ltr";
    // STV counts to five places, and fewer would show two different totals as a tie.
    this.numbers = new Intl.NumberFormat(this.locale, { maximumFractionDigits: 5 });
  }

  /** Stops a name in a script of the other direction from reordering the sentence around it. */
  private isolate(text: string): string {
    return this.dir === "rtl" || RIGHT_TO_LEFT.test(text) ? `\u2068${text}\u2069` : text;
  }

  readonly t = (key: Key, values: Readonly<Record<string, string | number>> = {}): string =>
    (TEXTS[this.locale]?.[key] ?? key).replace(/\{(\w+)\}/g, (_, name: string) => {
      const value = values[name] ?? "";
      return typeof value === "number" ? this.number(value) : this.isolate(value);
    });

  readonly number = (value: number): string => this.numbers.format(value);

  readonly list = (items: readonly string[]): string =>
    new Intl.ListFormat(this.locale === "en" ? "en-GB" : this.locale).format(items.map((item) => this.isolate(item)));

  /** Gives a length of time in whole minutes, or in seconds if it is under two minutes. */
  readonly duration = (seconds: number): string => {
    const [value, unit] = seconds < 120 ? [seconds, "second"] : [seconds / 60, "minute"];
    return new Intl.NumberFormat(this.locale, { style: "unit", unit, unitDisplay: "long" }).format(Math.floor(value));
  };

  /** Gives a time in the reader's own zone. */
  readonly time = (seconds: number, options: Intl.DateTimeFormatOptions = FULL_TIME): string =>
    new Date(1000 * seconds).toLocaleString(this.locale === "en" ? "en-GB" : this.locale, options);

  /** Returns a text of the manifest, translated if the election did so, and its language. */
  readonly own = (text: string): Words => {
    const table = this.manifest?.translations?.[this.language] ?? {};
    const translated = Object.hasOwn(table, text) ? table[text] : undefined;
    return translated ? { text: translated, lang: this.language } : { text, lang: this.manifest?.language };
  };

  /** Returns a text as it now stands and, if the officer has corrected it, as the manifest has it. */
  readonly wording = ({ contest, candidate = 0, long = false }: Wordable): Words & { original?: Words } => {
    const person = contest?.candidates?.[candidate - 1];
    const texts = person ? [person.name, person.statement] : [contest?.title ?? this.manifest?.title, contest?.text];
    const original = this.own(texts[Number(long)] ?? "");
    const place = { contest: contest && this.manifest?.contests.indexOf(contest), candidate, long };
    const text = this.changes.history(place, this.language).at(-1);
    if (text === undefined) return original;
    const untranslated = text === this.changes.history(place, "").at(-1);
    return { text, lang: untranslated ? this.manifest?.language : this.language, original };
  };

  /** Returns the name of a contest's option, from 1. */
  readonly option = (contest: Contest, option: number): Words => {
    if (!contest.candidates) return { text: this.t(at(MOTION_OPTIONS, option - 1)) };
    // An STV count numbers a copy of "Re-open nominations" for each seat.
    const copy = option - contest.candidates.length;
    if (copy > 0) return { text: copy > 1 ? `${this.t("reopen")} (${this.number(copy)})` : this.t("reopen") };
    return this.wording({ contest, candidate: option });
  };
}

const FULL_TIME: Intl.DateTimeFormatOptions = {
  day: "numeric",
  month: "short",
  year: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  timeZoneName: "short",
};

export const TextContext = createContext(new Text("en"));

export const useText = () => useContext(TextContext);

/** Shows a text of the manifest that cannot be corrected. Like all text here, it is never read as markup. */
export function Own({ text }: { text: string }) {
  const { text: shown, lang } = useText().own(text);
  return <bdi lang={lang}>{shown}</bdi>;
}

export function OptionName({ contest, option }: { contest: Contest; option: number }) {
  const { text, lang } = useText().option(contest, option);
  return <bdi lang={lang}>{text}</bdi>;
}
