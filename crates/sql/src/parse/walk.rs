//! Walking a syntax tree. The library's walk is compiled anew for each type of visitor, at a megabyte of code each. So here
//! it only ever meets one.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, ObjectName, OrderBy, OrderByExpr, Query, Select, Statement, TableFactor,
    ValueWithSpan, Visit, VisitMut, Visitor, VisitorMut,
};

/// Keeps what its visitor breaks with.
struct Keeping<'a, V, B>(&'a mut V, ControlFlow<B>);
struct Erased<V>(V);
struct OfExprs<F>(F);

macro_rules! forward {
    ($visitor:ident $($mutable:ident)?) => {
        forward!($visitor [$($mutable)?]:
            pre_visit_query post_visit_query Query,
            pre_visit_select post_visit_select Select,
            pre_visit_relation post_visit_relation ObjectName,
            pre_visit_table_factor post_visit_table_factor TableFactor,
            pre_visit_expr post_visit_expr Expr,
            pre_visit_statement post_visit_statement Statement,
            pre_visit_value post_visit_value ValueWithSpan,
            pre_visit_ident post_visit_ident Ident,
            pre_visit_order_by post_visit_order_by OrderBy,
            pre_visit_order_by_expr post_visit_order_by_expr OrderByExpr,
            pre_visit_group_by post_visit_group_by GroupByExpr
        );
    };
    ($visitor:ident $mutable:tt: $($before:ident $after:ident $node:ty),*) => {
        #[deny(clippy::missing_trait_methods)]
        impl<V: $visitor> $visitor for Keeping<'_, V, V::Break> {
            type Break = ();
            $(forward!(keeping $before $mutable $node); forward!(keeping $after $mutable $node);)*
        }

        impl $visitor for Erased<&mut dyn $visitor<Break = ()>> {
            type Break = ();
            $(forward!(erased $before $mutable $node); forward!(erased $after $mutable $node);)*
        }
    };
    (keeping $method:ident [$($mutable:ident)?] $node:ty) => {
        fn $method(&mut self, node: &$($mutable)? $node) -> ControlFlow<()> {
            self.0.$method(node).map_break(|why| self.1 = ControlFlow::Break(why))
        }
    };
    (erased $method:ident [$($mutable:ident)?] $node:ty) => {
        fn $method(&mut self, node: &$($mutable)? $node) -> ControlFlow<()> {
            self.0.$method(node)
        }
    };
}

forward!(Visitor);
forward!(VisitorMut mut);

pub(crate) fn walk<V: Visitor>(tree: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut keeping = Keeping(visitor, ControlFlow::Continue(()));
    _ = tree.visit(&mut Erased(&mut keeping as &mut dyn Visitor<Break = ()>));
    keeping.1
}

pub(crate) fn walk_mut<V: VisitorMut>(tree: &mut impl VisitMut, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut keeping = Keeping(visitor, ControlFlow::Continue(()));
    _ = tree.visit(&mut Erased(&mut keeping as &mut dyn VisitorMut<Break = ()>));
    keeping.1
}

/// Each expression comes before its parts.
pub(crate) fn walk_exprs<B>(tree: &impl Visit, visit: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    walk(tree, &mut OfExprs(visit))
}

/// Each expression comes after its parts.
pub(crate) fn walk_exprs_mut<B>(
    tree: &mut impl VisitMut,
    visit: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    walk_mut(tree, &mut OfExprs(visit))
}

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for OfExprs<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for OfExprs<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}
