/** Shows on a second device what a saved ballot holds. It is the voting page's check, for one round. It claims nothing. */
import { useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Member } from "../client/link.ts";
import { plainCharacters } from "../protocol/code.ts";
import { MOST_ROUNDS } from "../protocol/manifest.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Action, Busy, Heading } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { VoteCheck } from "../vote/check.tsx";
import { RoundBoard } from "./board.ts";
import { News } from "./news.ts";
import { InRound } from "./words.tsx";

export function RoundCheck({ board, member, onDone }: { board: Board; member?: Member; onDone: () => void }) {
  const { t } = useText();
  const news = useMemo(() => new News(board, 0), []);
  const [typed, setTyped] = useState("");
  const [asked, setAsked] = useState<{ number: number }>();
  const [found, setFound] = useState<RoundBoard | "none">();
  useTask(
    async (signal) => {
      setFound(undefined);
      if (!asked) return;
      if (!(asked.number >= 1 && asked.number <= MOST_ROUNDS)) throw new RangeError("no round has that number");
      setFound(new RoundBoard(news, await news.find(asked.number, signal, ({ hasBegun }) => hasBegun)));
    },
    () => setFound("none"),
    [asked],
  );
  return (
    <div class="stack narrow">
      <Heading>{t("checkTitle")}</Heading>
      <div class="card">
        {found instanceof RoundBoard ? (
          <InRound election={found.election}>
            <p class="eyebrow">{t("roundNumber", { n: asked?.number ?? 0 })}</p>
            <VoteCheck board={found} linked={member} />
          </InRound>
        ) : (
          <Form onSubmit={() => setAsked({ number: Number(plainCharacters(typed)) })}>
            <Field label={t("checkRound")} value={typed} onInput={setTyped} error={found && "checkNoRound"} />
            <div class="actions">
              <button class="button primary">{t("continue")}</button>
            </div>
            {asked && !found && <Busy label="connecting" />}
          </Form>
        )}
      </div>
      <div class="actions">
        <Action label="done" onClick={onDone} />
      </div>
    </div>
  );
}
