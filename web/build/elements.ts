/** The voting page's elements are built with these, which makes it smaller than Preact's JSX runtime does. */
export { Fragment as PreactFragment, h as preactElement } from "preact";
