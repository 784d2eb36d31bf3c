//! Write skew. Each transaction counts a team's rows, and adds or removes one so as to leave one or
//! two. They touch different rows, so only SERIALIZABLE keeps the count within bounds.

use ledgerline_engine::{Isolation, Result};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;

use super::Workload;
use super::session::{Session, find_tree, open_tree, scan};

const NAME: &str = "rota";

pub struct Rota {
    teams: usize,
}

impl Rota {
    pub fn draw(rng: &mut Rng) -> Self {
        Self { teams: 1 + rng.below(3) }
    }

    async fn change_shift(&self, session: &mut Session) -> Result<()> {
        let team = [session.rng.below(self.teams) as u8];
        let mut transaction = session.client.begin(Isolation::Serializable);
        transaction.use_seniority().await?;
        let tree = open_tree(&mut transaction, NAME).await?;
        let snapshot = transaction.statement()?;
        let on_call = scan(session, &mut transaction, &snapshot, Some(tree), &team).await?;
        session.dawdle().await;
        if on_call.len() == 2 {
            let (leaver, _) = session.rng.pick(&on_call);
            transaction.delete(tree, &[&team[..], leaver].concat()).await?;
        } else {
            let joiner = session.rng.next_u64().to_be_bytes();
            transaction.insert(tree, &[&team[..], &joiner].concat(), &[]).await?;
            if on_call.is_empty() {
                // Says that the team has begun, and must never be empty again.
                transaction.put(tree, &[0x80 | team[0]], &[]).await?;
            }
        }
        session.commit(transaction).await.into_result()
    }

    async fn count(&self, session: &mut Session) -> Result<()> {
        let mut transaction = session.begin();
        let snapshot = transaction.statement()?;
        let tree = find_tree(&mut transaction, &snapshot, NAME).await?;
        let rows = scan(session, &mut transaction, &snapshot, tree, &[]).await?;
        transaction.ticket().wait().await?;
        for team in 0..self.teams as u8 {
            let count = |prefix| rows.iter().filter(|(key, _)| key[0] == prefix).count();
            let (on_call, begun) = (count(team), count(0x80 | team));
            ensure!(
                (begun..=2).contains(&on_call),
                Isolation,
                "write skew left {on_call} in team {team}"
            );
        }
        session.world.events.count("checked: rotas");
        Ok(())
    }
}

impl Workload for Rota {
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.change_shift(session))
    }

    fn read<'a>(&'a self, session: &'a mut Session, _: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.count(session))
    }
}
