/** Where the member is on the page. It is kept with the tab, so the phone's Back and a reload both honour it. */
import { useState } from "preact/hooks";
import { openVisit } from "../client/memory.ts";
import { useListeners } from "../ui/watch.ts";

/** `changing` marks a contest that was opened from the review, and leads straight back to it. */
export type Place =
  | { readonly is: "start" | "review" | "checkReceipt" | "checkVote" }
  | { readonly is: "contest"; readonly index: number; readonly changing?: boolean };

export interface Navigation {
  readonly place: Place;
  /** Opens a place at its top, or goes `back` to where the member left it. */
  readonly go: (place: Place, back?: "back") => void;
  /** Returns to the start and undoes every step, so that Back cannot lead into a ballot that is over. */
  readonly restart: () => void;
}

/** `depth` counts the entries that the page has added to the history. No entry holds a code or a mark. */
interface Step {
  readonly place: Place;
  readonly depth: number;
  readonly tag?: string;
}

const START: Step = { place: { is: "start" }, depth: 0 };

const current = () => (history.state as Step | null) ?? START;

const screenOf = (place: Place) => (place.is === "contest" ? `${place.index}` : place.is);

function scrollsOf(tag: string): Record<string, number | undefined> {
  const [owner, scrolls = "{}"] = openVisit.read();
  return owner === tag ? (JSON.parse(scrolls) as Record<string, number>) : {};
}

function keepScroll(tag: string, place: Place, y: number): void {
  openVisit.write([tag, JSON.stringify({ ...scrollsOf(tag), [screenOf(place)]: y })]);
}

/**
 * Returns how far the screen would be scrolled with everything folded, as it is when the member comes back. Which
 * statements they opened hints at their vote, so that is not stored.
 */
function foldedScroll(): number {
  let y = scrollY;
  for (const summary of document.querySelectorAll("details[open] > summary")) {
    const [from, to = 0] = [
      summary.getBoundingClientRect().bottom,
      summary.parentElement?.getBoundingClientRect().bottom,
    ];
    if (!summary.parentElement?.parentElement?.closest("details")) y -= Math.max(0, Math.min(0, to) - from);
  }
  return y;
}

/** Every step carries the `tag` of the visit that made it, and to any other visit it is the start. */
export function useNavigation(tag?: string): Navigation {
  const own = () => (current().tag === tag ? current() : START).place;
  const [place, setPlace] = useState(own);
  useListeners((signal) => {
    history.scrollRestoration = "manual";
    addEventListener("popstate", () => setPlace(own()), { signal });
  }, []);
  return {
    place,
    go(place, back) {
      if (tag && !back) keepScroll(tag, place, 0);
      history.pushState({ place, depth: current().depth + 1, tag } satisfies Step, "");
      setPlace(place);
    },
    restart() {
      const { depth } = current();
      history.replaceState(null, "");
      setPlace(START.place);
      if (depth > 0) history.go(-depth);
    },
  };
}

/** Puts a screen back where the member had scrolled it to, once it is `shown`. */
export function useScroll(tag: string, place: Place, shown: boolean): void {
  useListeners(
    (signal) => {
      const y = scrollsOf(tag)[screenOf(place)] ?? 0;
      keepScroll(tag, place, y);
      if (!shown) return;
      scrollTo(0, y);
      addEventListener("scroll", () => keepScroll(tag, place, foldedScroll()), { signal });
    },
    [screenOf(place), shown],
  );
}

/**
 * Moves the tab to another address of the same page while that is `needed`. A reload replaces the browser's copy of an
 * address even with a proxy's error, and a reserved ballot can be finished only from this host's page. So the copy that
 * the member's link opens is kept out of its way.
 */
export function useSpareAddress(needed: boolean, place: Place): void {
  useListeners(() => {
    const address = new URL(location.href);
    if (needed) address.searchParams.set("open", "");
    else address.searchParams.delete("open");
    if (address.href !== location.href && address.protocol !== "file:")
      history.replaceState(history.state, "", address);
  }, [needed, place]);
}
