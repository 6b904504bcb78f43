import type { Extension, Poll } from "../client/poll.ts";
import { useText, type Key } from "./text.tsx";

const WORDS: Record<Extension["cause"], Key> = {
  officer: "extendedByOfficer",
  outage: "extendedForOutage",
  entrance: "extendedForEntrance",
};

/** Returns a sentence for each extension of a poll, with its cause. */
export function useExtensions({ extensions }: Pick<Poll, "extensions">): string[] {
  const { t, time } = useText();
  return extensions.map(({ deadline, cause }) => t(WORDS[cause], { time: time(deadline) }));
}

/** Where there is little room, it shows only the `latest`. */
export function Extensions({ poll, latest }: { poll: Poll; latest?: boolean }) {
  const sentences = useExtensions(poll).slice(latest ? -1 : 0);
  return sentences.map((sentence, i) => (
    <p key={i} class="note">
      {sentence}
    </p>
  ));
}
