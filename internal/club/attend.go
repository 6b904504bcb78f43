package club

import (
	"context"
	"strings"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/attend"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/server/node"
)

// addCodePage puts the form for lost codes on the club's listener, if the election has one.
func (c *club) addCodePage(front *node.Node) (err error) {
	if len(c.e.CodePages) == 0 {
		return nil
	}
	c.codePage, err = codepage.New(c.e, c.e.CodePages[0])
	if err == nil {
		front.Public.Handle(officer.ClubCodePath+"/", c.codePage)
	}
	return err
}

// attend answers that form and sends the reminders, until ctx ends. The poll goes on whatever becomes of them.
func (c *club) attend(ctx context.Context) {
	if c.codePage == nil && len(c.e.Reminders) == 0 {
		return
	}
	if c.Mail == nil && len(c.e.Reminders) > 0 {
		c.Say("warning: the election has reminders, and none is sent without --smtp and --from.")
	}
	err := c.awaitBook(ctx, func(book *registrar.Book) error {
		config := attend.Config{Sender: sending.New(book), Mail: c.Mail, Letter: c.Letter, Say: c.Say}
		config.WriteLetters = func(ctx context.Context) error { return c.writeLetters(ctx, book, sending.Selection{}) }
		if c.codePage != nil {
			config.Page = c.codePage
		}
		return attend.Run(ctx, config)
	})
	if err != nil && ctx.Err() == nil {
		c.Say("warning: no reminder goes out, and no code is sent again, until this is restarted: %v", err)
	}
}

func (c *club) writeLetters(ctx context.Context, book *registrar.Book, s sending.Selection) error {
	files, n, err := sending.New(book).Letters(ctx, c.path("letters"), s, c.Letter)
	if n > 0 {
		c.Say("Letters to print and hand out: %d, in %s. Delete them afterwards.", n, strings.Join(files, ", "))
	}
	return err
}
