/** Where the member is on the page. It is kept in the tab's history, so the phone's Back and a reload both honour it. */
import { useState } from "preact/hooks";
import { useListeners } from "../ui/watch.ts";

/** `changing` marks a contest that was opened from the review, and leads straight back to it. */
export type Place =
  | { readonly is: "start" | "review" | "test" | "checkReceipt" | "checkTest" }
  | { readonly is: "contest"; readonly index: number; readonly changing?: boolean };

export interface Navigation {
  readonly place: Place;
  readonly go: (place: Place) => void;
  /** Returns to the start and undoes every step, so that Back cannot lead into a ballot that is over. */
  readonly restart: () => void;
}

/** `depth` counts the entries that the page has added to the history. No entry holds a code or a mark. */
interface Step {
  readonly place: Place;
  readonly depth: number;
}

const START: Step = { place: { is: "start" }, depth: 0 };

const current = () => (history.state as Step | null) ?? START;

export function useNavigation(): Navigation {
  const [place, setPlace] = useState(current().place);
  useListeners((signal) => {
    history.scrollRestoration = "manual";
    addEventListener("popstate", () => setPlace(current().place), { signal });
  }, []);
  return {
    place,
    go(place) {
      history.pushState({ place, depth: current().depth + 1 } satisfies Step, "");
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
