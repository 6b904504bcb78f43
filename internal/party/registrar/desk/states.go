package desk

import "hustings/internal/party/registrar"

var stateWords = map[registrar.State]string{
	registrar.Unpublished: "Not on the list yet",
	registrar.Held:        "Code held back",
	registrar.Waiting:     "Code not sent yet",
	registrar.Failed:      "Email failed",
	registrar.Mailed:      "Code emailed",
	registrar.Printed:     "Letter written",
	registrar.Exported:    "Code in a mail-merge file",
	registrar.Claimed:     "Code used",
	registrar.Striking:    "Being struck off",
	registrar.Struck:      "Struck off",
}

// StateWords gives a member's state in words that a clerk can say to them.
func (page) StateWords(s registrar.State) string { return stateWords[s] }
