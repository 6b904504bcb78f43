/** The pages at which members get a code without a clerk, and the schedule of reminders (manifest.md, "Code pages"). */
import { demand } from "./failure.ts";
import { isApart } from "./hosts.ts";
import { distinct } from "./lists.ts";

/** With a portal, members sign in for the registrar's code. Without one, they ask for it to be sent again. */
export interface CodePage {
  readonly registrar: number;
  readonly address: string;
  readonly portal?: string;
  readonly portal_owner?: string;
}

/** The parts of a manifest that the rules read. */
type Manifest = Parameters<typeof isApart>[0] & {
  readonly registrars: readonly { readonly name: string }[];
  readonly code_pages?: readonly CodePage[];
  readonly opens: number;
  readonly closes: number;
  readonly reminders?: readonly number[];
};

const rises = (numbers: readonly number[]) => numbers.every((number, i) => number > (numbers[i - 1] ?? -1));

/** Makes checks M11 to M13. */
export function checkCodePages(manifest: Manifest): void {
  const { code_pages: pages = [], reminders = [], registrars, opens, closes } = manifest;
  const indexes = pages.map(({ registrar }) => registrar);
  demand(rises([...indexes, registrars.length]), "M11", "code_pages does not name registrars in their order");
  demand(distinct(pages.map(({ address }) => address)), "M11", "two code pages have one address");
  for (const { address, portal, portal_owner } of pages) {
    demand(!portal === !portal_owner, "M11", "a code page has only one of portal and portal_owner");
    demand(isApart(manifest, address), "M11", `a code page may not have the address ${address}`);
    demand(!portal || isApart(manifest, portal.replace(/\/$/, "")), "M11", `a portal may not be at ${portal}`);
  }
  const side = pages.flatMap((page) => (page.portal ? [page.portal_owner, registrars[page.registrar]?.name] : []));
  const independent = registrars.filter(({ name }) => !side.includes(name));
  demand(independent.length > 0, "M12", "a portal alone would be enough to vote for a member");
  demand(rises([opens, ...reminders, closes]), "M13", "the reminders are not in order, within the poll");
}
