/** What a page remembers outside a wallet. Each thing is a convenience, so a browser that stores nothing is no error. */
import { hex } from "../protocol/bytes.ts";

/** A reload or a glance elsewhere takes less than this. Someone else's coming to the computer takes more. */
export const AWAY_MS = 10_000;
/** A shared device that has had no input for this long warns that it will lock. */
export const IDLE_MS = 60_000;
/** It then waits this long. WCAG 2.2.1 asks for at least 20 s. */
export const WARNING_MS = 30_000;
/** A tab keeps a check code for this long after its member's visit. */
export const CHECK_CODE_MS = 15 * 60_000;
/** The time that a member has between one letter's link and the next. */
const NEXT_LETTER_MS = 15 * 60_000;
/** The time for which a tab on a member's own device can be reloaded without their letters. */
const OWN_AWAY_MS = 60 * 60_000;
/** This is longer than a poll usually lasts. */
const MONTH_MS = 30 * 24 * 3600_000;
/** This is longer than a browser keeps a receipt. */
const DECADE_MS = 120 * MONTH_MS;

class Note {
  constructor(
    private readonly storage: () => Storage,
    private readonly name: string,
    private readonly lifetime: number,
  ) {}

  read(): string[] {
    try {
      const { until, lines } = JSON.parse(this.storage().getItem(this.name) ?? "") as {
        until: number;
        lines: string[];
      };
      if (Date.now() < until) return lines.map(String);
      this.write([]);
    } catch {
      // There is no note.
    }
    return [];
  }

  write(lines: readonly string[]): void {
    try {
      if (lines.length === 0) this.storage().removeItem(this.name);
      else this.storage().setItem(this.name, JSON.stringify({ until: Date.now() + this.lifetime, lines }));
    } catch {
      // The note is not kept.
    }
  }
}

// A note stays on the disk until a page reads it, however old it is. So the next two notes take only those that
// came in a link, which the browser's history holds anyway. Each begins with the election that the link named.

/** Carries a member's codes, and the key of their `Presence`, across a reload of one tab. It is written only as the page is left. */
export const acrossReload = new Note(() => sessionStorage, "hustings/v1/reload", AWAY_MS);

/** Carries some of a member's codes, never all, to the tab that the next letter's link opens. */
export const acrossLetters = new Note(() => localStorage, "hustings/v1/letters", NEXT_LETTER_MS);

/** It has a line once every code of the wallet with a tag has come in a link, and so is in this browser's history. */
export const cameInLinks = (tag: string) => new Note(() => localStorage, `hustings/v1/linked/${tag}`, MONTH_MS);

/** The tags of the members who have called this device their own, each until they lock it by hand, or anyone calls it shared. */
export const ownDevice = new Note(() => localStorage, "hustings/v1/own", MONTH_MS);

/** The codes of this tab's visit, typed or not, while the device is its member's own. */
export const ownCodes = new Note(() => sessionStorage, "hustings/v1/own-codes", OWN_AWAY_MS);

/** Carries a sealed check code from one of this tab's pages to the next, which erases the note at once. */
export const acrossPages = new Note(() => sessionStorage, "hustings/v1/next-page", CHECK_CODE_MS);

/** It has a line for each wrong try at the PIN of the presence with some hash. */
export const wrongPins = (presence = "") => new Note(() => localStorage, `hustings/v1/pin/${presence}`, MONTH_MS);

/** The tag of a visit that this tab has begun and not ended, and how far it has scrolled each screen. */
export const openVisit = new Note(() => sessionStorage, "hustings/v1/visit", MONTH_MS);

/** See `Shown`. */
export const shownMarks = new Note(() => sessionStorage, "hustings/v1/shown", MONTH_MS);

/**
 * What became of the press of Cast in the visit with a tag, until it has a receipt, so that a locked page can say so.
 * It is `unconfirmed` while the page would go on with it, and `stopped` once the page has given it up.
 */
export const castOutcome = (tag = "") => new Note(() => localStorage, `hustings/v1/cast/${tag}`, MONTH_MS);

/** What this browser has done with the one voting code that has a tag: `claimed` or `voted`. */
export const codeUse = (tag: string) => new Note(() => localStorage, `hustings/v1/used/${tag}`, MONTH_MS);

/** The day on which the wallet with a tag got its receipt, and then a line once that has been downloaded. */
export const receiptNote = (tag: string) => new Note(() => localStorage, `hustings/v1/receipt/${tag}`, DECADE_MS);

/** It has a line while the clipboard may hold a check code, which shows a whole ballot. */
export const copiedCode = new Note(() => localStorage, "hustings/v1/copied", MONTH_MS);

/** The fronts and replicas of the election with an identity or fingerprint, for when the one in the link is down. */
export const knownReplicas = (identity: Uint8Array) =>
  new Note(() => localStorage, `hustings/v1/replicas/${hex(identity.subarray(0, 20))}`, MONTH_MS);

/** The codes of the member who has joined a meeting in this tab. A phone that has discarded the tab gives them back. */
export const meetingCodes = () => new Note(() => sessionStorage, "hustings/v1/meeting-codes", MONTH_MS);

/** It has a line while this tab leaves the claims of the member with a tag to another device. */
export const yielding = (tag: string) => new Note(() => sessionStorage, `hustings/v1/yielding/${tag}`, MONTH_MS);

/** It has a line for each round of a meeting in which the member with a tag has pressed Cast in this browser. */
export const roundsCast = (tag: string) => new Note(() => localStorage, `hustings/v1/rounds/${tag}`, MONTH_MS);

/** The language that the reader chose, and the one that their link named. It outlasts that link. */
export const chosenLanguage = new Note(() => localStorage, "hustings/v1/language", MONTH_MS);

/** Random values that change when a tab writes to a wallet, and when one locks. */
export const lastChange = new Note(() => localStorage, "hustings/v1/change", MONTH_MS);
export const lastLock = new Note(() => localStorage, "hustings/v1/lock", MONTH_MS);

/** Names the last lock by hand, in any tab. */
export const latestLock = () => lastLock.read()[0] ?? "";

/** Tells whether there has been a lock since `latestLock` gave a name. Storage that has merely been cleared is no lock. */
export const isLockedSince = (lock?: string) => (lastLock.read()[0] ?? lock) !== lock;
