/** The links to the pages at which a member signs in for a code, or asks for one again. */
import type { CodePage } from "../protocol/codepages.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { useText } from "../ui/text.tsx";

export function CodePageLinks({ election, pages }: { election: Election; pages: readonly CodePage[] }) {
  const { t, language } = useText();
  // A member who signs in must come back to this host, which alone remembers their other code.
  const query = `/?l=${language}&from=${location.origin}`;
  return pages.map(({ registrar, address, portal, portal_owner }) => (
    <a key={address} class={portal ? "button primary" : "link"} href={address + query}>
      {t(portal ? "signIn" : "askAgain", { name: portal_owner ?? at(election.cards.registrar, registrar).name })}
    </a>
  ));
}
