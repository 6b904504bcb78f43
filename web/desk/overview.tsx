/** A person's first screen: the elections and drafts of all their offices. */
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { turnoutShare } from "../board/percent.ts";
import { ownZone } from "../officer/time.tsx";
import { Bar, Code, Heading } from "../ui/parts.tsx";
import { askDesk, type Line, type Overview } from "./api.ts";
import { Badge, useStep } from "./parts.tsx";
import { figure, rules, when } from "./words.ts";

/** Makes a draft, as a copy of another if that is given, and opens it. */
export async function beginDraft(office: string, from?: string, meeting?: boolean): Promise<void> {
  location.hash = `draft/${await askDesk("drafts", { office, from, meeting, zone: ownZone() })}`;
}

function timeOf({ stage, opens, closes, zone, meeting }: Line): string {
  if (stage === "refused") return "";
  if (meeting) return `A meeting on ${when(opens, zone)}`;
  if (stage === "voting" && closes) return `Closes ${when(closes, zone)}`;
  return `${["called", "setup", "approved"].includes(stage) ? "Opens" : "Opened"} ${when(opens, zone)}`;
}

function Row({
  href,
  title,
  notes,
  children,
}: {
  href: string;
  title: string;
  notes: string[];
  children?: ComponentChildren;
}) {
  return (
    <li>
      <div>
        <a href={href}>
          <bdi>{title}</bdi>
        </a>
        {notes.filter(Boolean).map((note) => (
          <p key={note} class="muted">
            {note}
          </p>
        ))}
      </div>
      {children}
    </li>
  );
}

function Rows({ title, children }: { title: string; children: ComponentChildren[] }) {
  if (children.length === 0) return null;
  return (
    <section class="card">
      <h2>{title}</h2>
      <ul class="plain rows">{children}</ul>
    </section>
  );
}

export function OverviewScreen({ overview }: { overview: Overview }) {
  const { offices, drafts, calls } = overview;
  const [chosen, choose] = useState(offices.length === 1 ? offices[0]?.id : "");
  const office = offices.find(({ id }) => id === chosen);
  const { run, shown } = useStep();
  const titles = new Map(offices.map(({ id, title }) => [id, offices.length > 1 ? title : ""]));
  const isShown = (each: { office: string }) => !office || each.office === office.id;
  const rows = (isWanted: (line: Line) => boolean) =>
    calls
      .filter((line) => isShown(line) && isWanted(line))
      .map((line) => (
        <Row
          key={line.name}
          href={`#election/${line.name}`}
          title={line.title}
          notes={[titles.get(line.office) ?? "", timeOf(line)]}
        >
          {line.members > 0 && !line.meeting && line.stage !== "setup" && line.stage !== "approved" && (
            <div class="share">
              <Bar share={line.ballots / line.members} />
              <p class="muted">
                {figure(line.ballots)} of {figure(line.members)}, {turnoutShare("en-GB", line.ballots, line.members)}
              </p>
            </div>
          )}
          <Badge line={line} />
        </Row>
      ));
  const isOver = ({ stage }: Line) => stage === "declared" || stage === "refused";
  function begin(event: SubmitEvent) {
    event.preventDefault();
    if (office) run(() => beginDraft(office.id, undefined, event.submitter?.id === "meeting"));
    else run(() => Promise.reject(new Error("first choose the office that calls it")));
  }
  return (
    <>
      <Heading>Elections</Heading>
      <form class="card" onSubmit={begin}>
        <div class="spread ends">
          {offices.length === 1 ? (
            <h2>{office?.title}</h2>
          ) : (
            <div class="field">
              <label for="office">Office</label>
              <select id="office" value={chosen} onChange={({ currentTarget }) => choose(currentTarget.value)}>
                <option value="">All offices</option>
                {offices.map(({ id, title }) => (
                  <option key={id} value={id}>
                    {title}
                  </option>
                ))}
              </select>
            </div>
          )}
          <div class="actions">
            <button class="button primary">Write a new election</button>
            {(office ? [office] : offices).some(({ meetings }) => meetings) && (
              <button id="meeting" class="button">
                Plan a meeting
              </button>
            )}
          </div>
        </div>
        {office && <p class="muted">{rules(office)}</p>}
        {shown}
      </form>
      <Rows title="Under way">{rows((line) => !isOver(line))}</Rows>
      <Rows title="Drafts">
        {drafts.filter(isShown).map(({ id, office, title }) => (
          <Row
            key={id}
            href={`#draft/${id}`}
            title={title.trim() || "A draft with no title"}
            notes={[titles.get(office) ?? ""]}
          />
        ))}
      </Rows>
      <Rows title="Finished">{rows(isOver)}</Rows>
      <p class="muted">
        Members find every election on <a href={overview.public}>the public page</a>. The charter’s fingerprint is{" "}
        <Code>{overview.fingerprint}</Code>.
      </p>
    </>
  );
}
